package venue

import "bytes"

// EndMark is the last line of an operator's file, and shows that the file is whole. It is a comment, so that every version can read
// the file, and nothing that is added after it goes unread.
const EndMark = "# end of venue"

// IsWhole tells whether an operator's file shows that it was not cut short. Nothing else can show that: what a cut leaves may be,
// byte for byte, the file that the venue already runs on.
func IsWhole(text []byte) bool {
	trimmed := bytes.TrimSpace(text)
	lastLine := trimmed[bytes.LastIndexAny(trimmed, "\r\n")+1:]
	return fitsChecksum(text) || string(lastLine) == EndMark
}
