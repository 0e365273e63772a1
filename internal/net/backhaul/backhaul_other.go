//go:build !linux

package backhaul

import "time"

func tune(uintptr) {}

func queueLittle(uintptr) {}

func received(uintptr, time.Duration) bool { return false }
