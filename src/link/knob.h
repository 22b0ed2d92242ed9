#pragma once
#include <cstdlib>
#define KNOB(name, value)                                                         \
  ([] {                                                                           \
    static const float knob =                                                     \
        std::getenv(#name) ? float(std::atof(std::getenv(#name))) : float(value); \
    return knob;                                                                  \
  }())
#define KNOB_MS(name, value)             \
  (std::chrono::duration_cast<Duration>( \
      std::chrono::duration<float, std::milli>(KNOB(name, value))))
