/*
 * Recovery. In any reachable state, the replicas of dead_ranks fail for good, and those of restarted_ranks restart on
 * intact disks. The others' messages then arrive, and some replica must be able to win an election and go on committing.
 */

hidden byte x1, y1, live_ranks, granted_ranks, has_leader, quorum_partners;

inline apply_failure() {
	live_ranks = ALL_RANKS & ~(dead_ranks | DOWN_RANKS);
	FOR_RANKS(x1) {
		if
		:: CONTAINS(restarted_ranks, x1) -> restart(x1)
		:: else -> become_follower(x1, replica[x1].term); replica[x1].role = (x1 == stopped && has_record -> UNVERIFIED : FOLLOWER)
		fi
	}
	/* checkWitnessStatus: the successor holds the witness's directory lock, at any address. */
	has_record = has_record && (is_stop_held || HAS_MOVED && !TRUSTS_DIRECTORY_LOCK);
}

inline verify_all() {
	FOR_RANKS(x1) {
		if
		:: CONTAINS(live_ranks, x1) && x1 == stopped && has_record && is_stop_held && CONTAINS(live_ranks, witness) -> verify_by_witness(x1)
		:: else
		fi
	}
	FOR_RANKS(x1) {
		if
		:: CONTAINS(live_ranks, x1) && !IS_VERIFIED(x1) ->
			forget_statuses();
			FOR_RANKS(y1) {
				if
				/* IsAwaitingWitness */
				:: CONTAINS(live_ranks, y1) && COUNTS_STATUS(x1, y1) && !(has_record && y1 == stopped && x1 == witness) -> hear_status(x1, y1)
				:: else
				fi
			}
			verify_by_statuses(x1)
		:: else
		fi
	}
	skip
}

inline check_election() {
	FOR_RANKS(x1) {
		FOR_RANKS(y1) {
			if
			:: CONTAINS(live_ranks, y1) && CAN_ADOPT_COMMIT(x1, y1) -> adopt_commit(x1, y1)
			:: else
			fi
		}
	}
	/* The required position falls if a peer turns out to be a learner (getRequiredPosition). */
	j = 0;
	FOR_RANKS(y1) { j = (CONTAINS(live_ranks & VOTERS(y1), y1) -> MAX(j, POSITION(y1)) : j) }
	FOR_RANKS(x1) {
		replica[x1].required_position = (x1 != stopped && j < replica[x1].required_position -> j : replica[x1].required_position);
		advance_recovery(x1)
	}
	has_leader = 0;
	live_ranks = live_ranks & ~STALLED_RANKS;
	FOR_RANKS(x1) { live_ranks = live_ranks & ~(IS_VERIFIED(x1) -> 0 : BIT(x1)) }
	FOR_RANKS(x1) {
		granted_ranks = 0;
		FOR_RANKS(y1) { granted_ranks = granted_ranks | (ACCEPTS_LOG(y1, x1) -> BIT(y1) : 0) }
		has_leader = has_leader || CONTAINS(live_ranks, x1) && CAN_CAMPAIGN(x1) &&
			IS_QUORUM(granted_ranks & live_ranks, VOTERS(x1)) && IS_QUORUM(live_ranks, VOTERS_AT(x1, replica[x1].last))
	}
	assert(has_leader)
}

/*
 * Sets quorum_partners to the replicas that may have committed with the spare alone, for all that the regular ones know.
 * If such a replica restarts while the spare is dead, its disk cannot be told from an old one, so it must wait.
 */
inline get_quorum_partners() {
	FOR_RANKS(x1) { become_follower(x1, replica[x1].term) }
	y1 = 0;
	for (x1 : 1 .. REGULAR_COUNT - 1) { y1 = (replica[x1].applied > replica[y1].applied -> x1 : y1) }
	quorum_partners = 0;
	for (x1 : 0 .. REGULAR_COUNT - 1) {
		get_spare_partners(x1);
		find_last_change(x1, replica[x1].last);
		quorum_partners = quorum_partners | (last_change > replica[y1].applied || replica[x1].applied == replica[y1].applied -> partners : 0)
	}
}

/* Leads every check to one final state, so that the search stores none of them. */
inline clear_state() {
	FOR_RANKS(i) {
		become_follower(i, 0);
		replica[i].last = 0;
		replica[i].applied = 0;
		replica[i].required_position = 0;
		for (k : 0 .. MAX_INDEX) { ENTRY(i, k) = 0; committed[k] = 0; commit_term[k] = 0 }
	}
	forget_statuses();
	elected_terms = 0;
	starting = NONE;
	a = 0;
	dead_ranks = 0;
	restarted_ranks = 0
}
