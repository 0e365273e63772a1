/** For tests. Marks the test of an open bug as expected to fail, as lab/knownbug does in Go: it runs, and its failure does not count. */
export const knownBug = (id: string) => ({ todo: !process.env.KESTREL_BUGS_FAIL && `bug ${id} is open` });
