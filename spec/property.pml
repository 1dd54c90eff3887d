/* Named properties. The verifier prints the name of a violated property, which `check` compares
 * with the expected one. Each name is declared as a `hidden byte`. Use only inside d_step. */

#define CHECK(name, condition) name = (condition); assert(name)

/* A reachability goal is a property that is expected to be violated: -DGOAL=<constant> turns the
 * first state that satisfies `condition` into a violation of `goal_not_reached`. */
#ifndef GOAL
#define GOAL 0
#endif
hidden byte goal_not_reached;
#define MARK_GOAL(goal, condition) CHECK(goal_not_reached, !(GOAL == (goal) && (condition)))

#define MAX(left, right) ((left) > (right) -> (left) : (right))
#define MIN(left, right) ((left) < (right) -> (left) : (right))
