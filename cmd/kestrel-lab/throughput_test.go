package main

import "testing"

func TestTheSearchEndsOnTheLargestHallThatWasServed(t *testing.T) {
	for limit, want := range map[int]int{2000: 1953, 1000: 1000, 999: 800, 600: 512, 400: 0} {
		most, _ := mostServed(1000, func(seats int) (carried, error) {
			return carried{seats: seats, fill: 1, held: seats <= limit}, nil
		})
		if most.seats != want {
			t.Errorf("with room for %d it found %d, want %d", limit, most.seats, want)
		}
	}
}
