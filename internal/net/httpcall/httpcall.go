// Package httpcall makes one HTTP request whose answer is small enough to read whole.
package httpcall

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"io"
	"net/http"
)

// Answer is a response whose body has been read and closed.
type Answer struct {
	*http.Response
	Bytes []byte
}

// Do fails only if no answer came. It reads at most mostBytes of it, whatever its status.
func Do(ctx context.Context, client *http.Client, method, url string, body []byte, mostBytes int64) (Answer, error) {
	request, err := http.NewRequestWithContext(ctx, method, url, bytes.NewReader(body))
	if err != nil {
		return Answer{}, err
	}
	response, err := client.Do(request)
	if err != nil {
		return Answer{}, err
	}
	defer response.Body.Close()
	read, err := io.ReadAll(io.LimitReader(response.Body, mostBytes))
	return Answer{response, read}, err
}

// Err is nil for a success, and otherwise what the server said.
func (a Answer) Err() error {
	if a.StatusCode < http.StatusMultipleChoices {
		return nil
	}
	return errors.New(cmp.Or(string(bytes.TrimSpace(a.Bytes)), a.Status))
}

// Decode reads the JSON of a success.
func (a Answer) Decode(value any) error {
	if err := a.Err(); err != nil {
		return err
	}
	return json.Unmarshal(a.Bytes, value)
}

// Get fetches JSON.
func Get(ctx context.Context, client *http.Client, url string, mostBytes int64, value any) error {
	answer, err := Do(ctx, client, http.MethodGet, url, nil, mostBytes)
	if err != nil {
		return err
	}
	return answer.Decode(value)
}
