package roamlink;

/** The type of a network. */
public enum LinkKind { WIFI, CELLULAR, MESH, WIRED }
