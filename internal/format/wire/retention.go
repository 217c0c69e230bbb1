package wire

// LimitName returns the setting behind a limit, or "" for none.
func LimitName(limit RetentionLimit) string {
	return map[RetentionLimit]string{
		RetentionLimit_RETENTION_LIMIT_AGE: "retention_age", RetentionLimit_RETENTION_LIMIT_SIZE: "retention_bytes",
	}[limit]
}
