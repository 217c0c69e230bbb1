//go:build synctests

package kafka_test

func init() { franzKeepsMadeUpTime = true }
