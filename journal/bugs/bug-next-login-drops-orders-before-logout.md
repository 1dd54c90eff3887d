# The next login dropped the orders before a logout

**Found by.** An independent test of the fixes, by a model.

**Symptom.** A user sent 3,000 orders and a Logout Request, and logged in again at once. 1,827 committed.

**Cause.** `Gateway::disconnect_slot()` closed the earlier connection with its unread orders.

**Fix.** If the Logout Request has arrived, the connection continues, and the login waits for its slot.

**Cost.** The login is rejected if those orders take longer than the login timeout.

**Tests.** `test_login_behind_a_logout_drops_no_order`.
