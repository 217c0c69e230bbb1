package blocking

// TimeOf returns the time of the block that proved the offsets of a tallylog.Pending which has succeeded. The public package sets it.
var TimeOf func(pending any) int64
