//go:build !linux

package dropfolder

func isOpenForWriting(string) bool { return false }
