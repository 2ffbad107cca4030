/* The rules that Lodestar adds to Raft. model_test.go defines the constants, and explains them. */

#include "state.pml"
#include "raft.pml"
#include "verification.pml"
#include "recovery.pml"

/* A step sets a, or a and b, to any ranks that meet its condition, and runs its action. A trail prints the condition. */
#define OPTION(condition, x) :: d_step { condition(x) -> a = x }
#define PAIR_OPTION(condition, x, y) :: d_step { condition(x, y) -> a = x; b = y }
#define PAIR_OPTIONS(condition, x, y) PAIR_OPTION(condition, x, y) PAIR_OPTION(condition, y, x)
#define OPTIONS_3(c) OPTION(c, 0) OPTION(c, 1) OPTION(c, 2)
#define OPTIONS_4(c) OPTIONS_3(c) OPTION(c, 3)
#define OPTIONS_5(c) OPTIONS_4(c) OPTION(c, 4)
#define PAIR_OPTIONS_3(c) PAIR_OPTIONS(c, 0, 1) PAIR_OPTIONS(c, 0, 2) PAIR_OPTIONS(c, 1, 2)
#define PAIR_OPTIONS_4(c) PAIR_OPTIONS_3(c) PAIR_OPTIONS(c, 0, 3) PAIR_OPTIONS(c, 1, 3) PAIR_OPTIONS(c, 2, 3)
#define PAIR_OPTIONS_5(c) PAIR_OPTIONS_4(c) PAIR_OPTIONS(c, 0, 4) PAIR_OPTIONS(c, 1, 4) PAIR_OPTIONS(c, 2, 4) PAIR_OPTIONS(c, 3, 4)
#if REPLICA_COUNT == 3
#define SELECT(c) if OPTIONS_3(c) fi
#define SELECT_PAIR(c) if PAIR_OPTIONS_3(c) fi
#elif REPLICA_COUNT == 4
#define SELECT(c) if OPTIONS_4(c) fi
#define SELECT_PAIR(c) if PAIR_OPTIONS_4(c) fi
#else
#define SELECT(c) if OPTIONS_5(c) fi
#define SELECT_PAIR(c) if PAIR_OPTIONS_5(c) fi
#endif
#define RUN(name, action) d_step { printf("a = %d, b = %d: ", a, b); printf(name); printf("\n"); action; a = 0; b = 0 }
#define STEP(condition, action) :: atomic { SELECT(condition); RUN(#condition, action) }
#define PAIR_STEP(condition, action) :: atomic { SELECT_PAIR(condition); RUN(#condition, action) }

#define IS_ANY(x) true

/* The failures from which the log must recover. */
inline select_failure() {
	if
	/* Every replica restarts. */
	:: restarted_ranks = ALL_RANKS
	/* One restarts, or dies. */
	:: stopped == NONE -> SELECT(IS_ANY); restarted_ranks = BIT(a)
	:: stopped == NONE && SURVIVES_DEATH -> SELECT(IS_ANY); dead_ranks = BIT(a)
	/* The third voter is dead during a witnessed stop. */
	:: is_stop_held -> dead_ranks = ALL_RANKS & ~BIT(stopped) & ~BIT(witness)
	/* The spare is dead, and each regular replica restarts that cannot have committed with it alone. */
	:: stopped == NONE && SURVIVES_DEATH && HAS_SPARE ->
		d_step { get_quorum_partners(); dead_ranks = BIT(SPARE); restarted_ranks = REGULAR_RANKS & ~quorum_partners }
	fi;
	printf("dead_ranks = %d, restarted_ranks = %d\n", dead_ranks, restarted_ranks)
}

active proctype log_group() {
	d_step {
		FOR_RANKS(i) {
			replica[i].role = (i == FIRST_LEADER -> LEADER : FOLLOWER);
			replica[i].term = 1;
			ENTRY(i, 0) = NEW_ENTRY(1, FIRST_VOTERS)
		}
		elected_terms = BIT(1)
	}
	do
	STEP(CAN_START_TERM_2, campaign(a, 2))
	STEP(CAN_START_TERM_3, campaign(a, 3))
	PAIR_STEP(CAN_VOTE, vote(a, b))
	STEP(CAN_APPEND, append_entry(a, VOTERS_AT(a, replica[a].last)))
	PAIR_STEP(CAN_REPLICATE, replicate(a, b))
	PAIR_STEP(CAN_ADOPT_COMMIT, adopt_commit(a, b))
	PAIR_STEP(CAN_PROMOTE, append_entry(a, VOTERS(a) | BIT(b)))
	PAIR_STEP(CAN_DEMOTE, append_entry(a, VOTERS(a) & ~BIT(b)))
	PAIR_STEP(CAN_STOP, stop_beside_witness(a, b); restart(a))
#if CHECKS_SAFETY
	STEP(CAN_RESTART, restart_count++; restart(a))
	:: atomic { SELECT(CAN_ROLL_BACK); select_old_disk(a, b); RUN("CAN_ROLL_BACK", roll_back(a, b); restart(a)) }
	PAIR_STEP(CAN_HEAR_STATUS, hear_status(a, a); hear_status(a, b); verify_by_statuses(a))
	STEP(CAN_PROPOSE_BARRIER, propose_barrier(a))
	STEP(CAN_CONFIRM, confirm(a))
	STEP(CAN_CLAIM_STOP, verify_by_witness(a))
	/* The witness has heard a run without the record, or the stop has expired. */
	:: d_step { is_stop_held -> is_stop_held = 0 }
	:: d_step { has_record && !is_stop_held -> has_record = 0 }
#else
	:: atomic { select_failure(); d_step { apply_failure() }; d_step { verify_all() }; d_step { check_election(); clear_state() } }; break
#endif
	od
}
