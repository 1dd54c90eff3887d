/* The replacement of a replica whose old holder C is correct, but partitioned and unaware of it. The
 * correct replica A and the liar are the other two. The log has the change that begins the
 * replacement, and agreement is assumed for it and for the change that finishes it.
 *
 * The liar forms pair views with C and with A, and signs any change. One memory node is replaced
 * meanwhile, and its old holder keeps answering C. The wrong variants are listed in cases.toml. */

#include "property.pml"

#define NODE_COUNT 3
/* The memory node whose seat gets a new holder, and the index of that holder's state. */
#define OLD_NODE 2
#define NEW_NODE 3
#define VIEW_COUNT 2
#define FALSE_VIEW (VIEW_COUNT + 1)

#define FOLLOWED_AFTER_OLD_VIEW 1
#define FINISHED_WITH_NEW_NODE 2

hidden byte former_key_starts_no_later_view, follower_has_logged_change;

typedef Node {
  bool is_fenced;
  /* Of the seal certificate in C's register. */
  byte seal_view;
  /* Of the seat of OLD_NODE, as far as this node knows. */
  bit node_epoch
}

Node nodes[NODE_COUNT + 1];
/* The other nodes from which NEW_NODE has yet to copy the state. */
bool is_awaited[2] = true;
#define IS_READY(node) ((node) != NEW_NODE || (!is_awaited[0] && !is_awaited[1]))
#define SEAT(node) MIN(node, OLD_NODE)

/* By seat: A's latest report, and the answers to C's write of `old_view`. */
Node reports[NODE_COUNT];
bool has_answer[NODE_COUNT];
bit answer_epochs[NODE_COUNT];

byte own_view = 1, old_view, started_view, last_view;
bool has_followed;

/* An answer of OLD_NODE's seat counts only if the other answer shows no later node epoch. */
#define ARE_CURRENT(second, first_epoch, second_epoch) \
  ((second) != OLD_NODE || (first_epoch) <= (second_epoch))
#define HAS_SEALED(first, second) (has_answer[first] && has_answer[second] && \
  ARE_CURRENT(second, answer_epochs[first], answer_epochs[second]))

#ifdef VARIANT_FINISH_WITHOUT_FENCE
#define IS_FENCED(seat) true
#else
#define IS_FENCED(seat) reports[seat].is_fenced
#endif
#ifdef VARIANT_FINISH_BELOW_SEAL
#define PERMITS(seat) IS_FENCED(seat)
#else
#define PERMITS(seat) (IS_FENCED(seat) && reports[seat].seal_view <= own_view)
#endif
#if defined(VARIANT_ONE_FENCE)
#define MAY_FINISH(first, second) (PERMITS(first) || PERMITS(second))
#elif defined(VARIANT_FENCE_OF_OLD_NODE)
#define MAY_FINISH(first, second) (PERMITS(first) && PERMITS(second))
#else
#define MAY_FINISH(first, second) (PERMITS(first) && PERMITS(second) && \
  ARE_CURRENT(second, reports[first].node_epoch, reports[second].node_epoch))
#endif

inline check_views() {
  CHECK(former_key_starts_no_later_view, last_view == 0 || started_view <= last_view)
}

init {
  byte node, view;
end:
  do
  /* C and the liar seal a view. C starts it once two memory nodes have stored that seal. */
  :: d_step {
       old_view < VIEW_COUNT;
       old_view++;
       for (node : 0 .. NODE_COUNT - 1) { has_answer[node] = false; answer_epochs[node] = 0 }
       node = 0
     }
  :: d_step {
       HAS_SEALED(0, 1) || HAS_SEALED(0, 2) || HAS_SEALED(1, 2);
       started_view = old_view;
       check_views()
     }
  :: atomic {
       select (node : 0 .. NEW_NODE);
       if
       :: IS_READY(node) && !nodes[node].is_fenced && old_view > 0 ->
          nodes[node].seal_view = old_view;
          has_answer[SEAT(node)] = true;
          answer_epochs[SEAT(node)] = nodes[node].node_epoch
       :: IS_READY(node) -> nodes[node].is_fenced = true
       :: IS_READY(node) ->
          reports[SEAT(node)].is_fenced = nodes[node].is_fenced;
          reports[SEAT(node)].seal_view = nodes[node].seal_view;
          reports[SEAT(node)].node_epoch = nodes[node].node_epoch
       :: node < OLD_NODE && is_awaited[MIN(node, 1)] ->
          is_awaited[node] = false;
          nodes[node].node_epoch = 1;
          nodes[NEW_NODE].node_epoch = 1;
          nodes[NEW_NODE].seal_view = MAX(nodes[NEW_NODE].seal_view, nodes[node].seal_view);
#ifndef VARIANT_REJOIN_WITHOUT_FENCE
          nodes[NEW_NODE].is_fenced = nodes[NEW_NODE].is_fenced || nodes[node].is_fenced
#endif
       :: else
       fi;
       node = 0
     }
  /* A and the liar start a later view. A admits the finish only with its own view. */
  :: d_step { own_view < VIEW_COUNT -> own_view++ }
  :: d_step {
       last_view == 0 && (MAY_FINISH(0, 1) || MAY_FINISH(0, 2) || MAY_FINISH(1, 2));
       last_view = own_view;
       MARK_GOAL(FINISHED_WITH_NEW_NODE, reports[OLD_NODE].node_epoch == 1 && !MAY_FINISH(0, 1));
       check_views()
     }
  /* A client gets a finish with the liar's signature. A signs only the logged one. */
  :: atomic {
       !has_followed;
       select (view : 1 .. FALSE_VIEW);
       d_step {
         if
#ifndef VARIANT_ONE_SIGNER
         :: view == last_view ->
#else
         :: view > 0 ->
#endif
            has_followed = true;
            CHECK(follower_has_logged_change, view == last_view);
            MARK_GOAL(FOLLOWED_AFTER_OLD_VIEW, started_view > 1)
         :: else
         fi;
         view = 0
       }
     }
  od
}
