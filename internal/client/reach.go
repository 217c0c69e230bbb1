package client

// InReach reports whether enough brokers are within reach to submit a request.
func (c *Client) InReach() bool {
	_, ok := c.steadyTime()
	return ok
}
