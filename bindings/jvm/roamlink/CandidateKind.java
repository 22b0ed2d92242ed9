package roamlink;

/** The origin of an address. */
public enum CandidateKind { HOST, REFLEXIVE, RELAY, UNKNOWN }
