# N-venue-4: `init` passes over what follows `---` in a venue file

## How it showed

A review of [N-venue-1](n-venue-1-edited-and-cut.md) put `---` and `revoked: [L7]` before the file's last line. `init` took the file without a word. It had read neither line, so the stolen link could still connect.

## Cause

A line of `---` or `...` ends a YAML document, and only the first was read.

## Fix

`init` lists it as a mistake if anything but comments follows the first document. A file may still begin with `---`. The nodes' copies, which `init` writes, are read as before.

## Tests

`TestNoLineOfAnOperatorsFileGoesUnread`.

## Review

An independent review tried 414 files, with markers, directives, comments, tabs and a byte order mark before and after the venue, and either kind of line end.
Only those with a mapping in a later document are newly refused. A file may still begin with `---`, and end with `---` or `...`.
