/* The registry's handoff for one record and one update, for the Spin model checker.
 *
 * The epochs are OLD, JOINT and FINAL. Servers learn them at any time, crash with their disks, and
 * lose their disks, which also takes them back to their first map. A lookup that begins after the
 * acknowledgement must find the update. Each -DWEAK_* flag removes one rule and must fail.
 *
 * A set of servers is a bit mask. A message is not modelled apart from its effect: a vote is a bit
 * that the coordinator or the reader may count at any later time, and a merge is one step.
 */

#ifndef OLD_HOMES
#define OLD_HOMES 7   /* Servers 0, 1 and 2. */
#endif
#ifndef NEW_HOMES
#define NEW_HOMES 14  /* Servers 1, 2 and 3. */
#endif
#ifndef FIRST_SERVERS /* The pool in the OLD epoch. After a removal, it includes the new homes. */
#define FIRST_SERVERS OLD_HOMES
#endif
#ifndef LOST          /* Servers that the JOINT map declares lost. */
#define LOST 0
#endif
#ifndef SERVER_COUNT
#define SERVER_COUNT 4
#endif
#ifndef MAX_CRASH_COUNT
#define MAX_CRASH_COUNT 2
#endif

#define OLD 0
#define JOINT 1
#define FINAL 2
#define NONE 3

#define bit_of(s) (1 << (s))
#define has(set, s) (((set) >> (s)) & 1)
#define count(set) (has(set, 0) + has(set, 1) + has(set, 2) + has(set, 3) + has(set, 4))
#define has_majority(voters, homes) (2 * count((voters) & (homes)) > count(homes))
#define members(e) ((e) == OLD -> OLD_HOMES : ((e) == FINAL -> NEW_HOMES : ((OLD_HOMES | NEW_HOMES) & ~LOST)))
#define first_epoch(s) (has(FIRST_SERVERS, s) -> OLD : JOINT)

#if defined(WEAK_OLD_QUORUM_ONLY)
#define is_joint_quorum(voters) has_majority(voters, OLD_HOMES)
#elif defined(WEAK_NEW_QUORUM_ONLY)
#define is_joint_quorum(voters) has_majority(voters, NEW_HOMES)
#else
#define is_joint_quorum(voters) (has_majority(voters, OLD_HOMES) && has_majority(voters, NEW_HOMES))
#endif
#define is_quorum(voters, e) \
  ((e) == JOINT -> is_joint_quorum(voters) : has_majority(voters, members(e)))

/* Devices have the last signed map, and ignore a server that acts alone in an earlier epoch. */
#ifdef WEAK_TRUST_ONLY_REPLICA
#define is_trusted(e) true
#else
#define is_trusted(e) ((e) == signed_epoch || count(members(e)) > 1)
#endif
#ifdef WEAK_NO_EPOCH_CHECK
#define accepts(s, e) true
#else
#define accepts(s, e) (epoch[s] == (e))
#endif
#ifdef WEAK_NO_RECOVERY
#define is_caught_up(s) has(members(epoch[s]), s)
#else
#define is_caught_up(s) (has(recovered, s) && has(members(epoch[s]), s))
#endif
#ifdef WEAK_NEW_HOME_COORDINATES
#define may_coordinate(s) has(members(epoch[s]), s)
#else
#define may_coordinate(s) (has(members(epoch[s]), s) && (epoch[s] != JOINT || has(OLD_HOMES, s)))
#endif
#ifdef WEAK_NO_COORDINATOR_VOTE
#define may_acknowledge is_quorum(write_votes, write_epoch)
#else
#define may_acknowledge \
  (is_quorum(write_votes, write_epoch) && (write_epoch != JOINT || has(write_votes, coordinator)))
#endif
#define has_merged_from_all(s) (((merged[s] | bit_of(s)) & members(epoch[s])) == members(epoch[s]))
#define is_synchronized(s) (stored_epoch[s] == epoch[s] && has(stored, s) == has(applied, s))

byte signed_epoch = JOINT;
byte epoch[SERVER_COUNT];
byte stored_epoch[SERVER_COUNT];
byte merged[SERVER_COUNT];  /* The peers that a server has merged from in its epoch. */
byte recovered = FIRST_SERVERS;
byte applied, stored;       /* The servers that have the update in memory and on disk. */
byte reported;              /* The servers whose complete handoff the operator has seen. */
byte crash_count;
byte reverted;              /* The servers that adopted an outdated map. */
byte damaged;               /* The server that lost its disk and has not recovered yet. */

byte write_epoch = NONE, coordinator, write_votes;
bool is_acknowledged;
byte read_epoch = NONE, read_votes;

inline restart_server(s) {
  crash_count++;
  epoch[s] = stored_epoch[s];
  applied = (applied & ~bit_of(s)) | (stored & bit_of(s));
  merged[s] = 0;
  recovered = recovered & ~bit_of(s);
  if
  :: write_epoch != NONE && coordinator == s -> write_epoch = NONE; write_votes = 0; coordinator = 0
  :: else
  fi
}

/* To keep the search small, a server merges only while its progress depends on it, and only one
 * server at a time has an incomplete merge. */
#define owes_report(s) (epoch[s] == JOINT && has(NEW_HOMES & ~reported, s))
#define has_no_merge ((merged[0] | merged[1] | merged[2] | merged[3] | merged[SERVER_COUNT - 1]) == 0)
#define can_merge(s, p) (p != s && !has(merged[s], p) && epoch[p] == epoch[s] && \
  (!has(recovered, s) || owes_report(s)) && (merged[s] != 0 || has_no_merge) && \
  (epoch[s] == OLD || has(members(epoch[s]), s)) && has(members(epoch[s]), p) && \
  (epoch[p] != JOINT || stored_epoch[p] == JOINT))
#define merge(s, p) merged[s] = merged[s] | bit_of(p); applied = applied | (has(applied, p) << s)

proctype server(byte s) {
end:
  do
  :: d_step { epoch[s] < signed_epoch && !has(reverted, s) ->
       recovered = recovered & ~((count(members(epoch[s])) == 1) << s); epoch[s]++; merged[s] = 0 }
  :: d_step { epoch[s] == OLD && signed_epoch == FINAL && !has(reverted, s) ->
       epoch[s] = FINAL; merged[s] = 0; recovered = recovered & ~bit_of(s) }
  :: d_step { !is_synchronized(s) ->
       stored_epoch[s] = epoch[s]; stored = stored | (applied & bit_of(s)) }
  :: d_step { can_merge(s, 0) -> merge(s, 0) }
  :: d_step { can_merge(s, 1) -> merge(s, 1) }
  :: d_step { can_merge(s, 2) -> merge(s, 2) }
  :: d_step { can_merge(s, 3) -> merge(s, 3) }
#if SERVER_COUNT > 4
  :: d_step { can_merge(s, 4) -> merge(s, 4) }
#endif
  :: d_step { (!has(recovered, s) || owes_report(s)) && has_merged_from_all(s) && is_synchronized(s) ->
       recovered = recovered | bit_of(s); damaged = damaged & ~bit_of(s); merged[s] = 0;
       reported = reported | (owes_report(s) << s) }

#ifdef WEAK_ADOPT_OUTDATED_MAP /* It has the OLD placement under an epoch above FINAL. */
  :: d_step { epoch[s] == FINAL && is_acknowledged && !has(reverted, s) ->
       reverted = reverted | bit_of(s); epoch[s] = OLD; stored_epoch[s] = OLD;
       applied = applied & (OLD_HOMES | ~bit_of(s)) }
#endif

  /* Declaring a server lost uses up the one disk that the pool can do without, and a pool of one
   * server has none. */
  :: d_step { crash_count < MAX_CRASH_COUNT -> restart_server(s) }
  :: d_step { crash_count < MAX_CRASH_COUNT && (damaged & ~bit_of(s)) == 0 &&
              ((LOST == 0 && count(OLD_HOMES) > 1) || signed_epoch == FINAL) ->
       damaged = bit_of(s); stored = stored & ~bit_of(s); stored_epoch[s] = first_epoch(s);
       restart_server(s) }

  :: d_step { !is_acknowledged && write_epoch == NONE && may_coordinate(s) &&
              (is_trusted(epoch[s]) || signed_epoch == JOINT) ->
       write_epoch = epoch[s]; coordinator = s; applied = applied | bit_of(s) }
  :: d_step { write_epoch != NONE && accepts(s, write_epoch) && has(members(write_epoch), s) ->
       applied = applied | bit_of(s) }
  :: d_step { write_epoch != NONE && accepts(s, write_epoch) && is_caught_up(s) && has(stored, s) ->
       write_votes = write_votes | bit_of(s) }
  :: d_step { write_epoch != NONE && coordinator == s &&
              (epoch[s] != write_epoch || may_acknowledge) ->
       is_acknowledged = may_acknowledge;
       write_epoch = NONE; write_votes = 0; coordinator = 0 }

  /* Only the votes of servers that lack the update can lead to a wrong answer. */
  :: d_step { is_acknowledged && read_epoch == NONE && is_trusted(epoch[s]) -> read_epoch = epoch[s] }
  :: d_step { read_epoch != NONE && accepts(s, read_epoch) && is_caught_up(s) && !has(applied, s) ->
       read_votes = read_votes | bit_of(s); assert(!is_quorum(read_votes, read_epoch)) }
  od
}

init {
  atomic {
    byte id;
    do
    :: id == SERVER_COUNT -> break
    :: else -> epoch[id] = first_epoch(id); stored_epoch[id] = first_epoch(id); run server(id); id++
    od
  }
#ifndef WEAK_NO_HANDOFF_WAIT
end:
  (reported & NEW_HOMES) == NEW_HOMES;  /* The real operator also waits for the leaving servers. */
#endif
  d_step { signed_epoch = FINAL; reported = 255 }
}
