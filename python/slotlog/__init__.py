"""Submits orders to a slotlog cluster, and reads its log and its engines' output."""

from slotlog._library import get_library_version
from slotlog.client import (MAX_ORDER_SIZE, Client, ClientQueries, CommittedOrder, OrderResolution,
                            OrderState, Outcome, Session, SessionState, SessionStatus)
from slotlog.errors import (IndexNotRetainedError, InputError, NoFreeSessionError,
                            OrderRefusedError, Recovery, RecoveryError, SlotlogError,
                            SubscriptionError)
from slotlog.market_client import MarketClient, MarketOutcome
from slotlog.output_reader import (OutputDay, OutputMessage, OutputReader, Stream, StreamState,
                                   StreamStatus)
from slotlog.subscriber import AdminCommand, Entry, EntryKind, Subscriber, SubscriberState

__all__ = [
    "AdminCommand", "Client", "ClientQueries", "CommittedOrder", "Entry", "EntryKind",
    "IndexNotRetainedError", "InputError", "MAX_ORDER_SIZE", "MarketClient", "MarketOutcome",
    "NoFreeSessionError", "OrderRefusedError", "OrderResolution", "OrderState", "Outcome",
    "OutputDay", "OutputMessage", "OutputReader", "Recovery", "RecoveryError", "Session",
    "SessionState", "SessionStatus", "SlotlogError", "Stream", "StreamState", "StreamStatus",
    "Subscriber", "SubscriberState", "SubscriptionError", "get_library_version",
]
