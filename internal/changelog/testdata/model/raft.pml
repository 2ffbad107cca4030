/*
 * Raft, with the rules on votes and membership that Lodestar adds. A step is a request with its response, and any
 * step can be delayed for ever, so there is no separate pause, partition or crash. Pre-votes and timers only remove behavior.
 */

inline become_follower(x, new_term) {
	replica[x].role = FOLLOWER;
	replica[x].term = new_term;
	replica[x].votes = 0;
	replica[x].changed_nonces = 0;
	barrier[x] = 0;
	FOR_RANKS(k) { replica[k].changed_nonces = replica[k].changed_nonces & ~(new_term >= replica[k].term -> BIT(x) : 0) }
	FOR_RANKS(k) { replica[x].match[k] = 0 }
	find_last_change(x, replica[x].applied);
	replica[x].applied = last_change
}

inline advance_recovery(x) {
	replica[x].required_position = (POSITION(x) >= replica[x].required_position -> 0 : replica[x].required_position)
}

/* endWitnessedStop */
inline exchange_raft_message(x, y) {
	if
	:: is_stop_held && (x == witness || y == witness) ->
		get_required_ranks(witness);
		is_stop_held = !THIRD_VOTER_ENDS_STOP || x == stopped || y == stopped || !CONTAINS(ranks, x + y - witness)
	:: else
	fi
}

/* Safety: a leader has each entry that was committed in an earlier term. */
inline check_leaders() {
	FOR_RANKS(i) {
		for (k : 1 .. MAX_INDEX) {
			assert(replica[i].role != LEADER || committed[k] == 0 || commit_term[k] > replica[i].term || ENTRY(i, k) == committed[k])
		}
	}
}

inline append_entry(x, voters) {
	ENTRY(x, replica[x].last + 1) = NEW_ENTRY(replica[x].term, voters);
	replica[x].last++
}

#define CAN_CAMPAIGN(x) (IS_CAUGHT_UP(x) && replica[x].role != LEADER && CONTAINS(VOTERS(x), x) && CAN_WRITE(x))
#define CAN_START_TERM_2(x) (replica[x].term < 2 && CAN_CAMPAIGN(x))
#define CAN_START_TERM_3(x) (MAX_TERM >= 3 && replica[x].term < 3 && CAN_CAMPAIGN(x))

inline campaign(x, new_term) {
	become_follower(x, new_term);
	replica[x].role = CANDIDATE;
	replica[x].votes = BIT(x)
}

/* canVoteFor, and Raft's rule */
#define ACCEPTS_LOG(y, x) (POSITION(x) >= POSITION(y) && POSITION(x) >= replica[y].required_position)
/* A verified replica treats its vote in its term as cast (finishVerification). The last condition is isOutdatedVoteRequest. */
#define CAN_VOTE(y, x) (replica[x].role == CANDIDATE && CONTAINS(VOTERS(x), y) && IS_VERIFIED(y) && CAN_WRITE(y) && \
	replica[y].term < replica[x].term && ACCEPTS_LOG(y, x) && !CONTAINS(replica[x].changed_nonces, y))

inline vote(y, x) {
	exchange_raft_message(x, y);
	become_follower(y, replica[x].term);
	replica[x].votes = replica[x].votes | BIT(y);
	if
	:: IS_QUORUM(replica[x].votes, VOTERS(x)) ->
		assert(!CONTAINS(elected_terms, replica[x].term)); /* Safety: a term has one leader. */
		elected_terms = elected_terms | BIT(replica[x].term);
		replica[x].role = LEADER;
		replica[x].votes = 0;
		replica[x].changed_nonces = 0;
		check_leaders()
	:: else
	fi
}

inline advance_commit(x) {
	for (j : replica[x].applied + 1 .. replica[x].last) {
		ranks = BIT(x);
		FOR_RANKS(k) { ranks = ranks | (replica[x].match[k] >= j -> BIT(k) : 0) }
		replica[x].applied = (ENTRY(x, j) / 32 == replica[x].term && IS_QUORUM(ranks, VOTERS(x)) -> j : replica[x].applied)
	}
	for (j : 1 .. replica[x].applied) {
		assert(committed[j] == 0 || committed[j] == ENTRY(x, j)); /* Safety: an index has one committed entry. */
		commit_term[j] = (committed[j] == 0 -> replica[x].term : commit_term[j]);
		committed[j] = ENTRY(x, j)
	}
	FOR_RANKS(k) { replica[x].match[k] = (replica[x].match[k] <= replica[x].applied -> 0 : replica[x].match[k]) }
	check_leaders()
}

/* A replica that has lost an acknowledged entry leaves its member ID (checkAcknowledgedEntries), so it is silent here. */
#define CAN_REPLICATE(x, y) (replica[x].role == LEADER && IS_VERIFIED(y) && CAN_WRITE(y) && replica[y].term <= replica[x].term && \
	HAS_ENTRY_OF(y, x, replica[x].match[y]) && replica[x].match[y] < replica[x].last && \
	(replica[x].applied < replica[x].last || !HAS_ENTRY_OF(y, x, replica[x].last)))

/* Sends y one more entry, and the least commit index that can accompany it. */
inline replicate(x, y) {
	exchange_raft_message(x, y);
	become_follower(y, replica[x].term);
	j = 0;
	do
	:: j < replica[x].last && HAS_ENTRY_OF(y, x, j + 1) -> j++
	:: else -> break
	od;
	if
	:: j < replica[x].last ->
		j++;
		for (k : j .. MAX_INDEX) { ENTRY(y, k) = 0 }
		ENTRY(y, j) = ENTRY(x, j);
		replica[y].last = j;
		find_last_change(y, j);
		j = MAX(last_change, 1) - 1;
		find_last_change(y, j);
		replica[y].applied = MAX(replica[y].applied, last_change);
		j = replica[y].last
	:: else
	fi;
	replica[x].match[y] = j;
	advance_recovery(y);
	advance_commit(x)
}

/* From the leader's heartbeat, or from any status (adoptCommit). */
#define CAN_ADOPT_COMMIT(y, x) (IS_VERIFIED(y) && replica[y].role != LEADER && VOTERS(y) != VOTERS_AT(y, replica[y].last) && \
	replica[x].applied > replica[y].applied && (SHARES_COMMITS || replica[x].role == LEADER && replica[x].term == replica[y].term))

inline adopt_commit(y, x) {
	j = replica[x].applied;
	do
	:: replica[x].role == LEADER && !HAS_ENTRY_OF(y, x, j) -> j--
	:: else -> break
	od;
	if
	:: HAS_ENTRY_OF(y, x, j) && j > replica[y].applied ->
		replica[y].applied = j;
		become_follower(y, replica[y].term)
	:: else
	fi
}

#define CAN_APPEND(x) (replica[x].role == LEADER && replica[x].last < MAX_INDEX)
#define CAN_CHANGE_MEMBERS(x) (CAN_APPEND(x) && IS_SERVING(x) && VOTERS(x) == VOTERS_AT(x, replica[x].last))

/* repairMembership. A stalled disk acknowledges no probe. Any replica may be taken for dead. */
#define CAN_PROMOTE(x, y) (CAN_CHANGE_MEMBERS(x) && !CONTAINS(VOTERS(x) | DOWN_RANKS, y) && IS_CAUGHT_UP(y) && \
	!(PROBES_LEARNERS && CONTAINS(STALLED_RANKS, y)))
/* findSurplusMember */
#define CAN_DEMOTE(x, y) (CAN_CHANGE_MEMBERS(x) && HAS_SPARE && VOTERS(x) == ALL_RANKS && x != y)
