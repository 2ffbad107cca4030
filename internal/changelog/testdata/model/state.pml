/* The state of the model, and the functions of it that the rules share. A set of ranks is a bit mask. */

#define REPLICA_COUNT (REGULAR_COUNT + HAS_SPARE)
#define SPARE REGULAR_COUNT
#define BIT(rank) (1 << (rank))
#define REGULAR_RANKS (BIT(REGULAR_COUNT) - 1)
#define ALL_RANKS (BIT(REPLICA_COUNT) - 1)
#define CONTAINS(set, rank) (((set) >> (rank)) & 1)
#define COUNT(set) (CONTAINS(set, 0) + CONTAINS(set, 1) + CONTAINS(set, 2) + CONTAINS(set, 3) + CONTAINS(set, 4))
#define IS_QUORUM(set, voters) (2 * COUNT((set) & (voters)) > COUNT(voters))
#define MAX(a, b) ((a) > (b) -> (a) : (b))
#define FOR_RANKS(rank) for (rank : 0 .. REPLICA_COUNT - 1)

/* An entry is its term and the voters after it. Entry 0 is committed everywhere. */
#define NEW_ENTRY(term, voters) ((term) * 32 + (voters))
#define ENTRY(x, index) replica[x].entry[index]
#define VOTERS_AT(x, index) (ENTRY(x, index) % 32)
#define LAST_TERM(x) (ENTRY(x, replica[x].last) / 32)
#define POSITION(x) (LAST_TERM(x) * 8 + replica[x].last)
/* As in etcd's Raft, a membership change takes effect when it is applied. */
#define VOTERS(x) VOTERS_AT(x, replica[x].applied)
#define HAS_ENTRY_OF(x, y, index) (replica[x].last >= (index) && ENTRY(x, index) == ENTRY(y, index))

#define UNVERIFIED 0
#define FOLLOWER 1
#define CANDIDATE 2
#define LEADER 3
#define IS_VERIFIED(x) (replica[x].role != UNVERIFIED)
#define IS_UP(x) (!CONTAINS(DOWN_RANKS, x))
#define CAN_WRITE(x) (!CONTAINS(DOWN_RANKS | STALLED_RANKS, x))
#define IS_CAUGHT_UP(x) (IS_VERIFIED(x) && replica[x].required_position == 0)
#define IS_SERVING(x) (replica[x].role == LEADER && ENTRY(x, replica[x].applied) / 32 == replica[x].term)

typedef Replica {
	byte role, term, last;
	/* A follower's is the index of its last applied membership change, since nothing depends on the rest. */
	byte applied;
	byte entry[MAX_INDEX + 1];
	/* The position that covers what an earlier run may have acknowledged, or 0 once the log reaches it. */
	byte required_position;
	/* A candidate's votes, and the replicas whose vote nonce has changed since its requests. */
	byte votes, changed_nonces;
	/* A leader's acknowledgements. */
	byte match[REPLICA_COUNT];
}
Replica replica[REPLICA_COUNT];

/* What a starting replica has heard. One starts at a time, except in the recovery check. */
#define NONE 7
byte starting = NONE;
byte heard, heard_position, spare_position, heard_required_ranks, heard_applied;
/* Among the logs that show it as a partner of the spare: the highest applied index plus 1, and the last membership change. */
byte partner_applied, partner_change;
/* The index that each leader must commit before it confirms the starting replica, or 0. */
byte barrier[REPLICA_COUNT];

/* One witnessed stop. */
byte stopped = NONE, witness = NONE, record_term, record_position;
bit is_stop_held, has_record;

byte restart_count;
bit has_rolled_back;

/* For the assertions: each committed entry, the term in which it was committed, and the terms that have had a leader. */
byte committed[MAX_INDEX + 1], commit_term[MAX_INDEX + 1], elected_terms;

/* The arguments of a step, which are 0 between steps. */
byte a, b, dead_ranks, restarted_ranks;

hidden byte i, j, k, ranks, last_change, partners, previous_voters;

/* Sets ranks to the replicas that a quorum may include, by the log of x (getRequiredRanks). */
inline get_required_ranks(x) {
	ranks = 0;
	for (k : replica[x].applied .. replica[x].last) { ranks = ranks | VOTERS_AT(x, k) }
	ranks = (OMITS_LEARNERS || CONTAINS(ranks, SPARE) -> ranks : REGULAR_RANKS)
}

/* Sets last_change to the index of the last membership change of x through index, or to 0. */
inline find_last_change(x, index) {
	last_change = 0;
	for (k : 1 .. MAX_INDEX) { last_change = (k <= (index) && VOTERS_AT(x, k) != VOTERS_AT(x, k - 1) -> k : last_change) }
}

#define PARTNERS_IN(voters) (CONTAINS(voters, SPARE) && COUNT(voters) <= 3 -> (voters) : 0)

/* Sets partners to the replicas that may form a quorum with the spare alone, by the log of x (getSparePartners). */
inline get_spare_partners(x) {
	find_last_change(x, replica[x].applied);
	previous_voters = (last_change > 0 && COUNTS_PREVIOUS_VOTERS && COUNT(VOTERS(x)) == 4 -> VOTERS_AT(x, last_change - 1) : 0);
	partners = PARTNERS_IN(previous_voters);
	for (k : replica[x].applied .. replica[x].last) { partners = partners | PARTNERS_IN(VOTERS_AT(x, k)) }
}
