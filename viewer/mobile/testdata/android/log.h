// Stands in for Android's.
#include <stdio.h>
#include <stdint.h>
#define __android_log_print(level, tag, ...) fprintf(stderr, __VA_ARGS__)
