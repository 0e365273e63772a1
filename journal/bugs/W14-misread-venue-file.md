# W14: `init` silently misread a venue file

The review of v0.4.0 found `kbps: 300.000` read as 300, `id: 010` as 8, and `accent: #e30613` as nothing. The author then found `title: Camera #2`, `[1,400]` as two rungs, and `live_delay_s: 0` as 2.5.

## Cause

YAML guesses a type from a value's spelling, and the library then converts that to the field's type. By then the spelling and the comments are gone.

## Options

| Option | Verdict |
|---|---|
| More checks of ranges | 8 is a good id, and "Camera" a good title. Not built. |
| An `UnmarshalYAML` for each type | It is not called for an empty value, does not know its key, and a new `int` goes without. Not built. |
| Walk the parsed nodes beside the struct | Chosen (`internal/venue/read.go`). It also replaced the patterns that turned the library's messages into keys. |

`010` is refused, and not read as 10: a venue that has run on it has a link 8, and an id must never change. `1e5`, `0x10` and `09` mean one thing, and are taken.
What only looks like a slip is refused by `init` alone, so that no node stops at an upgrade over a file that an earlier `init` wrote.

A comment such as `# Goal` after a title cannot be told from a part of it, and stays a comment. One with no space after the `#`, or of only a number, is refused.

Of 33 mechanical variants of the sample file, three were refused without their true cause: lines that end in CR alone, a Markdown fence, and a no-break space after the first key. The first is now read, and the others are named.

## Tests

`internal/venue/read_test.go`. `TestThePagesShareFollowsAReload` needs a link of 100 kbit/s, and now has a ladder that fits it.
