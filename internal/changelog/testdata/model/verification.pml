/* How a restarted replica, whose disk may be old, comes to take part in Raft again (recovery.go and witness.go). */

inline forget_statuses() {
	heard = 0;
	heard_position = 0;
	spare_position = 0;
	heard_required_ranks = 0;
	heard_applied = 0;
	partner_applied = 0;
	partner_change = 0
}

#define CAN_RESTART(x) (starting == NONE && restart_count < MAX_RESTART_COUNT)
#define CAN_ROLL_BACK(x) (starting == NONE && !has_rolled_back && CONTAINS(ROLLBACK_RANKS, x))

inline restart(x) {
	become_follower(x, replica[x].term);
	replica[x].role = UNVERIFIED;
	replica[x].required_position = 0;
	is_stop_held = is_stop_held && x != witness;
	starting = x
}

/* The old disk has any prefix of the log, the least term and any membership that fit it, and possibly the stop record. */
inline select_old_disk(x, index) {
	select (index : 0 .. replica[x].last);
	do
	:: replica[x].applied > 0 -> replica[x].applied--
	:: break
	od;
	if
	:: x == stopped -> has_record = !has_record
	:: skip
	fi
}

inline roll_back(x, index) {
	for (k : index + 1 .. MAX_INDEX) { ENTRY(x, k) = 0 }
	replica[x].last = index;
	replica[x].term = LAST_TERM(x);
	find_last_change(x, index);
	/* A membership change in the log implies that the previous one is applied. */
	j = MAX(replica[x].applied + 1, last_change) - 1;
	replica[x].applied = (j < index -> j : index);
	has_rolled_back = 1
}

inline finish_verification(x, highest_term, position) {
	replica[x].role = FOLLOWER;
	replica[x].term = MAX(replica[x].term, highest_term);
	replica[x].required_position = position;
	advance_recovery(x);
	has_record = has_record && x != stopped;
	starting = NONE;
	forget_statuses();
	FOR_RANKS(k) { barrier[k] = 0 }
}

/* Rule 1: by the statuses of the other replicas. */

#define COUNTS_STATUS(x, y) (!(is_stop_held && x == stopped && y == witness))

#define CAN_HEAR_STATUS(x, y) (starting == x && IS_UP(y) && !CONTAINS(heard, y) && COUNTS_STATUS(x, y))

inline hear_status(x, y) {
	heard = heard | BIT(y);
	replica[x].term = MAX(replica[x].term, replica[y].term);
	j = (x != y && CONTAINS(VOTERS(y), y) -> POSITION(y) : 0);
	heard_position = (y != SPARE -> MAX(heard_position, j) : heard_position);
	spare_position = (y == SPARE -> j : spare_position);
	spare_position = (spare_position > heard_position -> spare_position : 0);
	get_required_ranks(y);
	heard_required_ranks = heard_required_ranks | ranks;
	if
	:: HAS_SPARE && SKIPS_SPARE ->
		get_spare_partners(y);
		find_last_change(y, replica[y].last);
		heard_applied = MAX(heard_applied, replica[y].applied);
		partner_applied = (CONTAINS(partners, x) -> MAX(partner_applied, replica[y].applied + 1) : partner_applied);
		partner_change = (CONTAINS(partners, x) -> MAX(partner_change, last_change) : partner_change);
		partner_applied = (partner_applied > heard_applied -> partner_applied : 0);
		partner_change = (partner_change > heard_applied -> partner_change : 0)
	:: else
	fi;
	/* The connection to the new run has changed the vote nonce of y. */
	FOR_RANKS(k) {
		replica[k].changed_nonces = replica[k].changed_nonces |
			(CHECKS_VOTE_NONCE && HAS_SPARE && x != y && replica[k].role == CANDIDATE && replica[y].term < replica[k].term -> BIT(y) : 0)
	}
}

/* needsStatusOfSpare */
#define NEEDS_SPARE (!SKIPS_SPARE || partner_applied != 0 || partner_change != 0)

/* hasHeardAllVoters */
inline verify_by_statuses(x) {
	ranks = heard_required_ranks & ~heard & (NEEDS_SPARE -> ALL_RANKS : REGULAR_RANKS);
	j = (NEEDS_SPARE -> MAX(heard_position, spare_position) : heard_position);
	if
	:: ranks == 0 && !(has_record && x == stopped) -> finish_verification(x, 0, j)
	:: else
	fi
}

/* Rule 2: by a leader that has a quorum without the starting replica (requestConfirmation). */

#define CAN_PROPOSE_BARRIER(x) (starting != NONE && COMMITS_BARRIER && barrier[x] == 0 && CAN_APPEND(x) && IS_SERVING(x))
#define CAN_CONFIRM(x) (starting != NONE && IS_SERVING(x) && (!COMMITS_BARRIER || barrier[x] != 0 && replica[x].applied >= barrier[x]))

inline propose_barrier(x) {
	append_entry(x, VOTERS_AT(x, replica[x].last));
	barrier[x] = replica[x].last
}

/* Without COMMITS_BARRIER, a ReadIndex round. */
inline confirm(x) {
	ranks = 0;
	FOR_RANKS(k) { ranks = ranks | (IS_VERIFIED(k) && replica[k].term <= replica[x].term -> BIT(k) : 0) }
	if
	:: COMMITS_BARRIER || IS_QUORUM(ranks, VOTERS(x)) ->
		i = starting;
		finish_verification(i, replica[x].term, POSITION(x))
	:: else
	fi
}

/* Rule 3: by the witness of a clean stop. */

#define HAS_THREE_VOTERS(x) (IS_CAUGHT_UP(x) && COUNT(VOTERS(x)) == 3 && CONTAINS(VOTERS(x), x) && VOTERS(x) == VOTERS_AT(x, replica[x].last))
#define CAN_STOP(x, y) (HAS_WITNESS && stopped == NONE && starting == NONE && \
	 HAS_THREE_VOTERS(x) && HAS_THREE_VOTERS(y) && VOTERS(x) == VOTERS(y))

#define CAN_CLAIM_STOP(x) (starting == x && x == stopped && has_record && is_stop_held)

inline stop_beside_witness(x, y) {
	stopped = x;
	witness = y;
	record_term = replica[x].term;
	record_position = POSITION(x);
	has_record = 1;
	is_stop_held = 1
}

inline verify_by_witness(x) {
	is_stop_held = !GIVES_STOP_ONCE;
	finish_verification(x, record_term, record_position)
}
