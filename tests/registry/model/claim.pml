/* The generations of one device over several starts, for the Spin model checker.
 *
 * A start reads the version of a quorum, claims the next generation, and publishes. Any step may
 * reach only some servers, and a start may end at any time. No server may then have a claim that
 * outranks the last acknowledged content. A version is 2 * generation, plus 1 for content.
 * Each -DWEAK_* flag removes one rule and must fail.
 */

#define MAX_START_COUNT 3
#define MAX_VERSION 12
#define max(a, b) ((a) > (b) -> (a) : (b))

byte version[3];
byte acknowledged;

inline select_quorum() {
  select(first : 0 .. 2);
  select(second : 1 .. 2);
  second = (first + second) % 3
}

active proctype device() {
  byte start_count, first, second, own, read;
start:
  if
  :: start_count < MAX_START_COUNT -> start_count++; own = 0
  :: else -> goto done
  fi;
read_version:
  atomic { /* The read writes its result back to a quorum. */
    select_quorum();
    read = max(version[first], version[second]);
    version[first] = read;
    version[second] = read;
    own = (max(own, read) / 2 + 1) * 2
  }
  if
  :: own > MAX_VERSION -> goto done
  :: else
  fi;
  select_quorum();
  if
  :: version[first] >= own -> goto superseded
  :: else -> version[first] = own
  fi;
  if
  :: goto start
  :: version[second] >= own -> goto superseded
  :: version[second] < own -> version[second] = own
  fi;
  atomic {
    select_quorum();
    version[first] = max(version[first], own + 1);
    version[second] = max(version[second], own + 1);
    acknowledged = own + 1;
    assert(max(version[0], max(version[1], version[2])) == acknowledged)
  }
  goto start;
superseded:
#ifndef WEAK_COUNT_FROM_REFUSED_CLAIM
  own--;
#endif
  goto read_version;
done:
  skip
}
