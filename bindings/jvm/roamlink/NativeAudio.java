package roamlink;

import java.util.ArrayList;

/** The functions of roamlink_audio.h. */
final class NativeAudio {
  static {
    System.loadLibrary("roamlink_audio_jni");
  }

  private NativeAudio() {}

  static native long createSession(long endpoint, int sampleRate);
  static native void freeSession(long session);
  static native void addCall(long session, long call, boolean isListenOnly);
  static native void removeCall(long session, long call);
  static native void writeSamples(long session, short[] samples, int offset, int count);
  static native void endTalkspurt(long session);
  static native void readSamples(long session, short[] samples, int offset, int count);
  static native ArrayList<Speaker> listSpeakers(long session);
}
