/* One round of a merge, for the Spin model checker.
 *
 * The source lists its records in the order of their last change, one per page. Records change,
 * requests are repeated, and pages are lost or reordered at any time. A round that ends must have
 * listed every record. Each -DWEAK_* flag removes one rule and must fail.
 */

#define RECORD_COUNT 3
#define MAX_SEQUENCE 4
#define MAX_REQUEST_COUNT 2

byte sequence[RECORD_COUNT] = {1, 2, 3};
byte last_sequence = RECORD_COUNT;
/* The begin and end cursor, the record, and the source's last sequence. */
chan pages = [MAX_REQUEST_COUNT * RECORD_COUNT] of {byte, byte, byte, byte};
byte cursor, listed, peer_last_sequence, request_count;

/* Any page may be lost. */
inline send_page() {
  if
  :: sequence[record] == position && position > begin ->
     if
     :: pages ! begin, sequence[record], record, last_sequence
     :: skip
     fi;
     begin = sequence[record]
  :: else
  fi
}

active proctype round() {
  byte begin, page_end, record, page_last_sequence, position;
end:
  do
  :: atomic { last_sequence < MAX_SEQUENCE ->
       select(record : 0 .. 2); last_sequence++; sequence[record] = last_sequence }
  :: atomic { request_count < MAX_REQUEST_COUNT ->
       request_count++; begin = cursor;
       for (position : 1 .. MAX_SEQUENCE) { for (record : 0 .. 2) { send_page() } } }
  :: atomic { pages ? begin, page_end, record, page_last_sequence ->
       listed = listed | (1 << record);
       if
       :: page_last_sequence > peer_last_sequence -> peer_last_sequence = page_last_sequence
       :: else
       fi;
       if
       :: begin > cursor -> pages ! begin, page_end, record, page_last_sequence /* Unconsumed. */
       :: else ->
          cursor = (page_end > cursor -> page_end : cursor);
#ifdef WEAK_ANY_LAST_PAGE
          assert(page_end < page_last_sequence || listed == 7)
#else
          assert(page_end < page_last_sequence || cursor < peer_last_sequence || listed == 7)
#endif
       fi }
  :: atomic { pages ? begin, page_end, record, page_last_sequence ->
       pages ! begin, page_end, record, page_last_sequence }
  od
}
