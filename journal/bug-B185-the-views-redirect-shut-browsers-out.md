# B185. The view's redirect shut browsers out

**Found by** [an internal review](internal-review-38.md) of the fix of B140, which caused it.

**How it showed.** A web wallet whose REST address ends in `/` asks for `//cosmos/...`. Chromium read that from a node, and got a network error from the view.

**Cause.** The view now redirects such a path itself, and did so with no `Access-Control-Allow-Origin`.

**Fix.** It adds that header, at no cost. By reading, a preflight is still redirected, which browsers refuse.

**Test.** `TestABrowserMayFollowTheRedirectOfADoubledSlash` failed before. The review's script now reads the balance in Chromium.
