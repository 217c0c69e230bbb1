package lane

// OfKey returns the lane of a key among so many. It is Kafka's murmur2 rule, so a
// Kafka client's default partitioner agrees with it.
func OfKey(key []byte, lanes uint32) uint32 { return hash(key) % lanes }

// hash has 31 bits.
func hash(key []byte) uint32 {
	const seed, m = 0x9747b28c, 0x5bd1e995
	h := seed ^ uint32(len(key))
	for ; len(key) >= 4; key = key[4:] {
		k := le.Uint32(key) * m
		h = h*m ^ (k^k>>24)*m
	}
	if len(key) > 0 {
		var tail [4]byte
		copy(tail[:], key)
		h = (h ^ le.Uint32(tail[:])) * m
	}
	h = (h ^ h>>13) * m
	return (h ^ h>>15) & 0x7fffffff
}
