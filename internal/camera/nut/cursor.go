package nut

// cursor reads NUT's types. Past the end of its bytes it is short, and gives zeros.
type cursor struct {
	bytes []byte
	short bool
}

func (c *cursor) take(n int) (taken []byte) {
	if c.short = c.short || n < 0 || n > len(c.bytes); !c.short {
		taken, c.bytes = c.bytes[:n], c.bytes[n:]
	}
	return taken
}

func (c *cursor) byte() byte {
	if b := c.take(1); b != nil {
		return b[0]
	}
	return 0
}

// number reads 7 bits from each byte, the highest first, up to a byte whose top bit is clear.
func (c *cursor) number() (n int) {
	for {
		b := c.byte()
		if n = n<<7 | int(b&0x7f); b < 0x80 {
			return n
		}
	}
}

// signed reads a place in the series 0, 1, -1, 2, -2.
func (c *cursor) signed() int {
	n := c.number()
	if n%2 == 0 {
		return -n / 2
	}
	return (n + 1) / 2
}

func (c *cursor) skip(numbers int) {
	for range numbers {
		c.number()
	}
}

// field reads a length, and so many bytes.
func (c *cursor) field() []byte { return c.take(c.number()) }
